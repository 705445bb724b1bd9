"""Builds released commits of the repository."""

import subprocess


def build_release(cluster, commit):
    source_directory = f"{cluster.directory}/{commit}"
    command = 'mkdir "$0" && git archive "$1" | tar -x -C "$0" && go build -C "$0" -trimpath -o kavrel ./cmd/kavrel'
    subprocess.run(["sh", "-c", command, source_directory, commit], check=True)
    return source_directory + "/kavrel"
