# MinIO (conda-forge: minio-server) with four data and two parity shards, which is half the bytes of three copies.
export MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_STORAGE_CLASS_STANDARD=EC:2
# MINIO_CI_CD allows drives that share the root file system.
export MINIO_CI_CD=on MINIO_UPDATE=off MINIO_BROWSER=off GOGC=400

start_store() {
    local drive_urls=() command=(minio) drive_parent=$directory
    # If /.dockerenv exists, MinIO waits without an end for 127.0.0.1 to resolve to another address.
    # It then runs with $directory as its root directory, which needs root.
    if [[ -e /.dockerenv ]]; then
        mkdir "$directory/proc" "$directory/tmp"
        cp "$(command -v minio)" "$directory"
        command=(unshare --root "$directory" --mount-proc /minio) drive_parent=
    fi
    for index in "${node_indexes[@]}"; do
        drive_urls+=("http://127.0.0.1:$((s3_port + index))$drive_parent/drive$index")
    done
    for index in "${node_indexes[@]}"; do
        start_server "${command[@]}" server --certs-dir "$drive_parent/certificates" --address "127.0.0.1:$((s3_port + index))" "${drive_urls[@]}"
    done
}
