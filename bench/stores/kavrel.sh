# Kavrel with its defaults. Build it with `go build -o bin/ ./cmd/...`.
export KAVREL_ACCESS_KEY=$AWS_ACCESS_KEY_ID KAVREL_SECRET_KEY=$AWS_SECRET_ACCESS_KEY KAVREL_CLUSTER_SECRET=$AWS_SECRET_ACCESS_KEY

start_store() {
    local peer_port=$((s3_port + 10)) admin_port=$((s3_port + 20))
    for index in "${node_indexes[@]}"; do
        start_server kavrel server --name "node$index" --zone "zone$index" --join "127.0.0.1:$peer_port" \
            --data-dir "$directory/data$index" --runtime-dir "$directory/runtime" --s3-addr "127.0.0.1:$((s3_port + index))" \
            --peer-addr "127.0.0.1:$((peer_port + index))" --admin-addr "127.0.0.1:$((admin_port + index))"
    done
    retry_command kavrel cluster init --nodes 6 --shards 48 --admin-addr "127.0.0.1:$admin_port"
}
