# SeaweedFS (conda-forge: seaweedfs etcd) with three copies, one master, one filer, and metadata in three etcd members.
# Its volume servers do not sync before they answer, so their directories get the synchronous attribute, which needs root.
export GOGC=400

# get_address OFFSET prints HOST:HTTP_PORT.GRPC_PORT. The default gRPC ports would be in the ephemeral range.
get_address() { echo "127.0.0.1:$((s3_port + $1)).$((s3_port + $1 + 100))"; }

# start_weed COMMAND PORT_OFFSET FLAG...
start_weed() {
    start_server weed -logtostderr -config_dir "$directory" "$1" -ip.bind 127.0.0.1 \
        -port $((s3_port + $2)) -port.grpc $((s3_port + $2 + 100)) "${@:3}"
}

start_store() {
    local etcd_peers
    etcd_peers=$(for index in 0 1 2; do echo "member$index=http://127.0.0.1:$((s3_port + 50 + index))"; done | paste -sd,)
    for index in 0 1 2; do
        local client_url=http://127.0.0.1:$((s3_port + 40 + index)) peer_url=http://127.0.0.1:$((s3_port + 50 + index))
        start_server etcd --name "member$index" --data-dir "$directory/member$index" --initial-cluster "$etcd_peers" \
            --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
            --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url"
    done
    retry_command env ETCDCTL_API=3 etcdctl --endpoints "$client_url" endpoint health

    # A volume takes one write at a time, so the master keeps 48 of them writable.
    export WEED_MASTER_VOLUME_GROWTH_COPY_3=48 WEED_LEVELDB2_ENABLED=false WEED_ETCD_ENABLED=true WEED_ETCD_SERVERS=$client_url
    start_weed master 10 -ip 127.0.0.1 -peers none -mdir "$directory" -defaultReplication 002 -volumeSizeLimitMB 1024 -telemetry=false
    start_weed filer 20 -ip 127.0.0.1 -master "$(get_address 10)" -defaultStoreDir "$directory" -localSocket "$directory/filer.socket"
    for index in "${node_indexes[@]}"; do
        mkdir "$directory/volume$index"
        [[ $(findmnt --noheadings --output FSTYPE --target "$directory") == tmpfs* ]] || chattr +S "$directory/volume$index"
        start_weed volume $((30 + index)) -ip 127.0.0.1 -master "$(get_address 10)" -dir "$directory/volume$index" -max 200 -hasSlowRead=false
        start_weed s3 "$index" -filer "$(get_address 20)" -port.iceberg 0 -localSocket "$directory/s3-$index.socket"
    done
}
