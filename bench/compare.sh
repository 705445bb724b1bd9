#!/usr/bin/env bash
# Runs the same checked S3 workloads on a six-node cluster of one store on this machine.
#
# Usage: bench/compare.sh kavrel|ceph|seaweedfs|garage|minio|floor DIRECTORY [WORKLOAD...]
#
# DIRECTORY selects the disk. kavrel-bench and the store's programs must be on PATH; each file in bench/stores
# names its packages. Prints one line per workload: store, workload, operations per second, MiB/s, p50 and p99 in
# milliseconds, errors, and the servers' CPU milliseconds per operation.
set -euo pipefail

store=${1:?usage: compare.sh kavrel|ceph|seaweedfs|garage|minio|floor DIRECTORY [WORKLOAD...]}
directory=$(mktemp -d "$(realpath "${2:?name a directory on the disk to test}")/$store-XXXXXX")
shift 2
(($#)) || set -- put-latency put-4k get-zipf put put-4m
duration=${DURATION:-10s}
object_count=${OBJECT_COUNT:-40000}

node_indexes=(0 1 2 3 4 5)
s3_port=${S3_PORT:-24000}
endpoints=$(printf "http://127.0.0.1:%d\n" $(seq "$s3_port" $((s3_port + 5))) | paste -sd,)
# Credentials for servers that listen only on the loopback address.
export AWS_ACCESS_KEY_ID=BENCHMARKACCESSKEY00 AWS_SECRET_ACCESS_KEY=benchmark-secret-key-for-loopback-only-00
server_pids=()

start_server() {
    "$@" >>"$directory/servers.log" 2>&1 &
    server_pids+=($!)
}

stop_servers() {
    kill -KILL "${server_pids[@]}" || true
    wait 2>/dev/null
    rm -rf "$directory"
}

retry_command() {
    for _ in $(seq 240); do
        "$@" >"$directory/attempt.log" 2>&1 && return
        sleep 0.5
    done
    echo "still failing after two minutes: $*" >&2
    tail -n 20 "$directory/attempt.log" "$directory/servers.log" >&2
    return 1
}

sum_cpu_ticks() {
    for pid in "${server_pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ticks += $14 + $15} END {print ticks}'
}

send_load() { kavrel-bench load --endpoints "$endpoints" --region "$region" --timeout 30s "$@" 2> >(grep -v "^seed" >&2); }

# measure_workload NAME LOAD_FLAG... reads the row of the first operation from the generator's table.
measure_workload() {
    local start_ticks row
    sync --file-system "$directory"
    start_ticks=$(sum_cpu_ticks)
    row=$(send_load --duration "$duration" "${@:2}" | awk '$1 == "put" || $1 == "get" {print; exit}')
    awk -v name="$store $1" -v cpu_ms=$((($(sum_cpu_ticks) - start_ticks) * 1000 / $(getconf CLK_TCK))) \
        '{printf "%s %s/s %s MiB/s p50 %s p99 %s errors %d cpu %.2f\n", name, $3, $4, $5, $7, $13 + $14, cpu_ms / $2}' <<<"$row"
}

# measure_reads NAME LOAD_FLAG... first writes the objects and fills the caches.
measure_reads() {
    send_load "${@:2}" --duration 2s >/dev/null
    measure_workload "$@" --assume-preloaded
}

region=us-east-1
source "$(dirname "$0")/stores/$store.sh"
trap stop_servers EXIT
start_store >>"$directory/servers.log"
retry_command send_load --duration 1s --put-workers 24 --size 4KiB --attempts 1

for workload; do
    case $workload in
    put) measure_workload put --put-workers 128 ;;
    put-latency) measure_workload put-latency --put-rate 500 ;;
    put-4k) measure_workload put-4k --put-workers 128 --size 4KiB ;;
    put-4m) measure_workload put-4m --put-workers 32 --size 4MiB ;;
    get-zipf) measure_reads get-zipf --seed 1 --preload "$object_count" --get-workers 128 ;;
    get-uniform) measure_reads get-uniform --seed 2 --preload "$object_count" --get-workers 128 --zipf 0 ;;
    get-4m) measure_reads get-4m --seed 3 --preload $((object_count / 25)) --get-workers 32 --zipf 0 --size 4MiB ;;
    *)
        echo "unknown workload $workload; choose put, put-latency, put-4k, put-4m, get-zipf, get-uniform or get-4m" >&2
        exit 2
        ;;
    esac
done
