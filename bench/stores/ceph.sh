# Ceph (Debian: ceph-mon ceph-mgr ceph-osd radosgw) with one BlueStore OSD and one gateway per node, three copies,
# the settings for SSDs, and no authentication or encryption between daemons. It needs root.
export CEPH_CONF=$directory/ceph.conf
region=default

start_store() {
    local cluster_id monitor_address="v2:127.0.0.1:$((s3_port + 10))"
    cluster_id=$(cat /proc/sys/kernel/random/uuid)
    {
        echo '[global]'
        printf '%s = %s\n' fsid "$cluster_id" mon_host "$monitor_address" public_addr 127.0.0.1 ms_bind_msgr1 false \
            ms_mon_client_mode crc run_dir "$directory" admin_socket '' log_file /dev/null mon_cluster_log_file /dev/null \
            osd_pool_default_size 3 osd_pool_default_min_size 2 osd_pool_default_pg_autoscale_mode off \
            osd_pool_default_pg_num 8 osd_crush_chooseleaf_type 0 osd_op_num_shards 8 osd_op_num_threads_per_shard 2 \
            bluestore_block_size 12G bluestore_debug_enforce_settings ssd mon_data_avail_crit 1 mgr_initial_modules '' \
            rgw_override_bucket_index_max_shards 61 rgw_dynamic_resharding false
        for party in cluster service client; do echo "auth_${party}_required = none"; done
        for daemon in mon mgr osd rgw; do echo "${daemon}_data = $directory/\$name"; done
        for subsystem in ms osd bluestore bluefs bdev rocksdb rgw objecter; do echo "debug_$subsystem = 0/0"; done
    } >"$CEPH_CONF"

    monmaptool --create --fsid "$cluster_id" --addv a "[$monitor_address]" "$directory/monmap"
    ceph-mon --mkfs --id a --monmap "$directory/monmap"
    start_server ceph-mon --foreground --id a
    start_server ceph-mgr --foreground --id a
    for index in "${node_indexes[@]}"; do
        local osd_id
        osd_id=$(cat /proc/sys/kernel/random/uuid)
        mkdir "$directory/osd.$index"
        ceph osd new "$osd_id" "$index"
        ceph-osd --id "$index" --mkfs --osd-uuid "$osd_id" --no-mon-config 2>&1
        start_server ceph-osd --foreground --id "$index"
    done
    ceph osd pool create default.rgw.buckets.index 32 2>&1
    ceph osd pool create default.rgw.buckets.data 128 2>&1
    radosgw-admin user create --uid bench --display-name bench --access-key "$AWS_ACCESS_KEY_ID" --secret-key "$AWS_SECRET_ACCESS_KEY"
    for index in "${node_indexes[@]}"; do
        start_server radosgw --foreground --name "client.gateway$index" \
            --rgw-frontends "beast endpoint=127.0.0.1:$((s3_port + index)) tcp_nodelay=1"
    done
}
