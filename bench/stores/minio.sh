# MinIO (conda-forge: minio-server) with four data and two parity shards, which is half the bytes of three copies.
# Inside a container it refuses loopback addresses and never starts.
export MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_STORAGE_CLASS_STANDARD=EC:2
# MINIO_CI_CD allows drives that share the root file system.
export MINIO_CI_CD=on MINIO_UPDATE=off MINIO_BROWSER=off GOGC=400

start_store() {
    local drive_urls=()
    for index in "${node_indexes[@]}"; do
        drive_urls+=("http://127.0.0.1:$((s3_port + index))$directory/drive$index")
    done
    for index in "${node_indexes[@]}"; do
        start_server minio server --certs-dir "$directory/certificates" --address "127.0.0.1:$((s3_port + index))" "${drive_urls[@]}"
    done
}
