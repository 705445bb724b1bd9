#!/usr/bin/env bash
# Records and checks a history on nine nodes while their network is partitioned at random, in one direction or in both.
# Each node has its own network namespace. The clients reach all nodes, also those of a minority.
#
# Usage: bench/partitions.sh PARENT_DIRECTORY [SECONDS [SEED [HISTORY_FLAG...]]], with kavrel and kavrel-bench in PATH.
set -euo pipefail
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"

readonly duration_seconds=${2:-120} seed=${3:-$RANDOM} node_count=9 subnet=10.77.0
directory=$(mktemp -d "${1:?expected a parent directory}/kavrel-partitions-XXXXXX")
export KAVREL_ACCESS_KEY=partitions KAVREL_SECRET_KEY=$SRANDOM$SRANDOM$SRANDOM KAVREL_CLUSTER_SECRET=partitions-cluster-secret-$SRANDOM$SRANDOM$SRANDOM
process_ids=() endpoints=() admin_addresses=()
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"/node?/ "$directory"/run?' EXIT

run_on_node() { nsenter --target "${process_ids[$1]}" --net "${@:2}"; }

ip link set lo up
ip link add bridge0 type bridge
ip address add $subnet.254/24 dev bridge0
ip link set bridge0 up
for ((index = 1; index <= node_count; index++)); do
	unshare --net sleep infinity &
	process_ids[index]=$!
	while [[ $(readlink "/proc/$!/ns/net") == "$(readlink /proc/$$/ns/net)" ]]; do sleep 0.01; done
	ip link add "node$index" master bridge0 up type veth peer name eth0 netns $!
	run_on_node $index ip -batch - <<<$'link set lo up\nlink set eth0 up\n'"address add $subnet.$index/24 dev eth0"
	mkdir "$directory/run$index"
	nsenter --target $! --net kavrel server --name "node$index" --zone "zone$((index % 3))" --memory 512MiB \
		--data-dir "$directory/node$index" --runtime-dir "$directory/run$index" --join $subnet.1:11000,$subnet.2:11000,$subnet.3:11000 \
		--peer-addr "$subnet.$index:11000" --admin-addr "$subnet.$index:13000" --admin-insecure &>"$directory/node$index.log" &
	endpoints+=("http://$subnet.$index:9000") admin_addresses+=("$subnet.$index:13000")
done
run_admin_command() { kavrel "$@" --admin-addr "${admin_addresses[0]}"; }
until (: >"/dev/tcp/$subnet.1/13000") 2>/dev/null; do jobs -r | grep -q 'kavrel server' && sleep 0.1; done
run_admin_command cluster init --nodes $node_count --shards 8

# A wrong MAC address drops the packets from one node to another without an error.
drop_packets() { run_on_node "$1" ip neighbour replace "$subnet.$2" dev eth0 lladdr 02:00:00:00:00:01 nud permanent; }

inject_partitions() {
	RANDOM=$seed
	local -r end_seconds=$((SECONDS + duration_seconds - 10))
	while sleep $((1 + RANDOM % 4)) && ((SECONDS < end_seconds)); do
		local sides=() is_one_way=$((RANDOM % 3 == 0)) kept_percent=$((RANDOM % 3 == 0 ? 30 : 0)) source target
		for ((source = 1; source <= node_count; source++)); do sides[source]=$((RANDOM % 3 == 0)); done
		echo "partition: sides ${sides[*]}, one way $is_one_way, $kept_percent% of the links kept" >&2
		for source in "${!sides[@]}"; do
			for target in "${!sides[@]}"; do
				if ((sides[source] != sides[target] && (sides[source] || !is_one_way) && RANDOM % 100 >= kept_percent)); then drop_packets "$source" "$target"; fi
			done
		done
		if ((RANDOM % 4 == 0)); then run_admin_command shard split $((RANDOM % 8)) &>/dev/null & fi
		sleep $((1 + RANDOM % 8))
		for source in "${!sides[@]}"; do run_on_node "$source" ip neighbour flush dev eth0 nud permanent; done
	done
}

echo "seed $seed; the logs and the record are in $directory" >&2
inject_partitions &
injector_id=$!
kavrel-bench history "${endpoints[@]/#/--endpoints=}" "${admin_addresses[@]/#/--admin-addrs=}" --coding --webhook-addr $subnet.254:8000 \
	--clients 64 --interval 100ms --timeout 3s --duration "${duration_seconds}s" --seed "$seed" -o "$directory/history.json" "${@:4}"
wait $injector_id
run_admin_command wait-healed
run_admin_command verify
