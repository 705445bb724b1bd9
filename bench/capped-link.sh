#!/usr/bin/env bash
# Measures the rebuild of a wiped node under load. Each node has its own network namespace, its data on tmpfs,
# and a link of 1 Gbit/s in each direction. The clients use all gateways, and have neither a cap nor a delay.
#
# Usage: bench/capped-link.sh NODE_COUNT SHARD_COUNT ONE_WAY_DELAY LOAD_FLAG..., with kavrel, kavrel-bench and kavrel-delay in PATH.
# BASELINE_SECONDS (20) of load precede the wipe. The flags of `kavrel-bench load` must include the rates and --preload.
set -euo pipefail
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --map-root-user --net --mount "$0" "$@"

readonly node_count=${1:?expected a node count} shard_count=${2:?expected a shard count} delay=${3:?expected a delay} subnet=10.78
readonly warm_up_seconds=5 baseline_seconds=${BASELINE_SECONDS:-20}
directory=$(mktemp -d)
mount -t tmpfs tmpfs "$directory"
export KAVREL_ACCESS_KEY=capped-link KAVREL_SECRET_KEY=$SRANDOM$SRANDOM$SRANDOM KAVREL_CLUSTER_SECRET=capped-link-cluster-secret-$SRANDOM$SRANDOM$SRANDOM
namespace_ids=() server_ids=() endpoints=() admin_addresses=()
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; umount "$directory"; rmdir "$directory"' EXIT

run_on_node() { nsenter --target "${namespace_ids[$1]}" --net "${@:2}"; }

start_server() {
	mkdir "$directory/run$1"
	nsenter --target "${namespace_ids[$1]}" --net kavrel server --name "node$1" --zone "zone$1" \
		--data-dir "$directory/node$1" --runtime-dir "$directory/run$1" --join $subnet.1.1:11000,$subnet.2.1:11000,$subnet.3.1:11000 \
		--peer-addr "$subnet.$1.1:11000" --admin-addr "$subnet.$1.1:13000" --admin-insecure &>>"$directory/node$1.log" &
	server_ids[$1]=$!
}

# After the preload, this namespace routes every packet between nodes through the device delay0.
sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0
ip -batch - <<<$'link set lo up\ntuntap add delay0 mode tun\nlink set delay0 up txqueuelen 10000\nroute add default dev delay0 table 1'
kavrel-delay delay0 "$delay" &
for ((index = 1; index <= node_count; index++)); do
	unshare --net sleep infinity &
	namespace_ids[index]=$!
	while [[ $(readlink "/proc/$!/ns/net") == "$(readlink /proc/$$/ns/net)" ]]; do sleep 0.01; done
	ip link add "node$index" up gso_max_size 32768 type veth peer name eth0 gso_max_size 32768 netns $!
	ip address add $subnet.$index.254/24 dev "node$index"
	run_on_node $index ip -batch - <<<$'link set lo up\nlink set eth0 up\n'"address add $subnet.$index.1/24 dev eth0"
	run_on_node $index ip route add default via $subnet.$index.254
	start_server $index
	endpoints+=("--endpoints=http://$subnet.$index.1:9000") admin_addresses+=("$subnet.$index.1:13000")
done
until (: >"/dev/tcp/$subnet.1.1/13000") 2>/dev/null; do jobs -r | grep -q 'kavrel server' && sleep 0.1; done
kavrel cluster init --nodes "$node_count" --shards "$shard_count" --admin-addr "${admin_addresses[0]}" >/dev/null
load_flags=("${endpoints[@]}" --seed $SRANDOM "${@:4}")
kavrel-bench load "${load_flags[@]}" --duration 1s >/dev/null
kavrel wait-healed --admin-addr "${admin_addresses[0]}" >/dev/null

for index in "${!namespace_ids[@]}"; do
	ip rule add iif "node$index" table 1
	cap=(root tbf rate 1gbit burst 48kb latency 50ms)
	tc qdisc add dev "node$index" "${cap[@]}"
	run_on_node "$index" tc qdisc add dev eth0 "${cap[@]}"
done
readonly start_time=$((EPOCHSECONDS + 2))
readonly fault_time=$((start_time + warm_up_seconds + baseline_seconds))
kavrel-bench load "${load_flags[@]}" --assume-preloaded --start-at $start_time --warm-up ${warm_up_seconds}s --fault-at $fault_time --duration 5m --no-refill \
	--fault-nodes "node$node_count" --admin-addr "${admin_addresses[0]}" "${admin_addresses[@]/#/--metrics-addrs=}" &
readonly load_id=$!
until ((EPOCHSECONDS >= fault_time)); do sleep 0.01; done
kill -KILL "${server_ids[node_count]}"
wait "${server_ids[node_count]}" 2>/dev/null || true
# A rename does not delay the restart, as the deletion of gigabytes would.
mv "$directory"/{node,run}"$node_count" "$(mktemp -d -p "$directory")"
start_server "$node_count"
wait $load_id
