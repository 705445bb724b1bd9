# Garage (conda-forge: garage) with three copies, and syncs of both blocks and metadata. Its default syncs neither.
# Garage accepts only keys of this form.
AWS_ACCESS_KEY_ID=GK$(openssl rand -hex 12) AWS_SECRET_ACCESS_KEY=$(openssl rand -hex 32)

run_garage() { garage --config "$directory/node$1.toml" "${@:2}"; }

start_store() {
    local rpc_secret
    rpc_secret=$(openssl rand -hex 32)
    for index in "${node_indexes[@]}"; do
        local rpc_address=127.0.0.1:$((s3_port + 10 + index))
        {
            printf '%s = true\n' data_fsync metadata_fsync
            echo 'replication_factor = 3'
            printf '%s = "%s"\n' metadata_dir "$directory/metadata$index" data_dir "$directory/blocks$index" \
                block_size 4M block_ram_buffer_max 1G compression_level none \
                rpc_secret "$rpc_secret" rpc_bind_addr "$rpc_address" rpc_public_addr "$rpc_address" \
                s3_api.s3_region "$region" s3_api.api_bind_addr "127.0.0.1:$((s3_port + index))"
        } >"$directory/node$index.toml"
        start_server env RUST_LOG=warn garage --config "$directory/node$index.toml" server
    done
    for index in "${node_indexes[@]}"; do
        local node_address
        retry_command run_garage "$index" status
        node_address=$(run_garage "$index" node id --quiet)
        ((index == 0)) || retry_command run_garage 0 node connect "$node_address"
        retry_command run_garage 0 layout assign --zone "zone$index" --capacity 100G "${node_address%@*}"
    done
    retry_command run_garage 0 layout apply --version 1
    retry_command run_garage 0 key import --yes "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY"
    retry_command run_garage 0 key allow --create-bucket "$AWS_ACCESS_KEY_ID"
}
