# Only the work that Kavrel's design requires, as a lower bound of its cost. Build it with `go build -o bin/ ./bench/kavrel-floor`.
# FLOOR_FLAGS=--bodies-only omits the metadata's messages and syncs.
start_store() {
    for index in "${node_indexes[@]}"; do
        mkdir "$directory/data$index"
        GOMAXPROCS=${GOMAXPROCS:-4} start_server kavrel-floor --index "$index" --s3-port "$s3_port" --peer-port $((s3_port + 10)) \
            --dir "$directory/data$index" ${FLOOR_FLAGS:-}
    done
    # A node ends if it cannot reach a peer.
    sleep 1
}
