#!/usr/bin/env python3
"""Measures how producer-3 of a loaded 'genesis test' network on loopback catches up."""
import argparse, asyncio, json, pathlib, re, shutil, socket, subprocess, threading, time, urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("directory", type=pathlib.Path)
parser.add_argument("episodes", nargs="+", choices=["restart", "snapshot"])
parser.add_argument("--rate", default="5000")
parser.add_argument("--downtime", type=float, default=10)
parser.add_argument("--megabits", type=float, help="limits the sum of the restarted producer's incoming mesh traffic")
options = parser.parse_args()
peers = dict(re.findall(r"(\S+) = '127.0.0.1:(\d+)'", (options.directory / "peers.toml").read_text()))
urls = {name: f"http://127.0.0.1:{int(port) + 80}" for name, port in peers.items()}
processes, link_free_time = {}, 0


def start_node(name, *settings):
    role = "producer" if name.startswith("producer") else "checker"
    command = [options.binary, role, "--config", options.directory / name / "config.toml", *(f"--set={setting}" for setting in settings)]
    processes[name] = subprocess.Popen(command, stderr=open(options.directory / name / "node.log", "a"))


def wait_for_status(name, matches):
    while True:
        try:
            if matches(status := json.load(urllib.request.urlopen(urls[name] + "/v1/status"))):
                return status["final_number"], time.monotonic()
        except OSError:
            pass
        time.sleep(0.02)


async def copy_stream(reader, writer, is_limited):
    global link_free_time
    try:
        while data := await reader.read(4096):
            if is_limited:
                link_free_time = max(link_free_time, time.monotonic() - 0.01) + len(data) * 8 / (options.megabits * 1e6)
                await asyncio.sleep(link_free_time - time.monotonic())
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def run_proxies():
    async def serve_connection(reader, writer):
        target = socket.socket()
        target.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        target.connect(("127.0.0.1", writer.get_extra_info("sockname")[1] - 40))
        target_reader, target_writer = await asyncio.open_connection(sock=target, limit=4096)
        await asyncio.gather(copy_stream(reader, target_writer, False), copy_stream(target_reader, writer, True))

    servers = [await asyncio.start_server(serve_connection, "127.0.0.1", int(port) + 40) for port in peers.values()]
    await servers[0].serve_forever()


def write_peers(file_name, port_offset):
    """Returns the setting of an address book in which only producer-3 dials."""
    lines = [f"{name} = '{'' if name == 'producer-3' else f'127.0.0.1:{int(port) + port_offset}'}'" for name, port in peers.items()]
    (options.directory / file_name).write_text("version = 1\n[peers]\n" + "\n".join(lines))
    return f"peers_file={options.directory / file_name}"


def run_episode(episode, peers_setting):
    processes["producer-3"].kill()
    time.sleep(options.downtime)
    restart_time = time.monotonic()
    start_node("producer-3", peers_setting, f"producer.snapshot_sync_distance={100 if episode == 'snapshot' else 0}")
    first_number, start_time = wait_for_status("producer-3", lambda status: True)
    last_number, current_time = wait_for_status("producer-3", lambda status: status["final_number"] + 10 >= wait_for_status("producer-0", bool)[0])
    _, ready_time = wait_for_status("producer-3", lambda status: status["ready"])
    metrics = urllib.request.urlopen(urls["producer-3"] + "/metrics").read().decode()
    print(episode, f"start {start_time - restart_time:.1f} s, {last_number - first_number} blocks in {current_time - start_time:.2f} s,",
          f"ready {ready_time - current_time:.2f} s later,", re.search(r"VmHWM.*", open(f"/proc/{processes['producer-3'].pid}/status").read())[0],
          re.findall(r"^bucketchain_\w+?_(\w*(?:snapshot|fetched_blocks|received_bytes)\w* \S+)", metrics, re.M), flush=True)


try:
    direct_setting = write_peers("direct.toml", 0)
    for name in peers:
        shutil.rmtree(options.directory / name / "data", ignore_errors=True)
        subprocess.run([options.binary, "init", "--config", options.directory / name / "config.toml"], check=True, capture_output=True)
        start_node(name, direct_setting)
    for name in peers:
        wait_for_status(name, lambda status: status["ready"])
    endpoints = ",".join(url for name, url in urls.items() if name != "producer-3")
    processes["bench"] = subprocess.Popen([options.binary, "bench", "--genesis", options.directory / "genesis.json", "--endpoints", endpoints,
                                           "--rate", options.rate, "--duration", "10m", "--presign-limit", "1"], stderr=subprocess.DEVNULL)
    time.sleep(12)
    if options.megabits:
        threading.Thread(target=asyncio.run, args=[run_proxies()], daemon=True).start()
    for episode in options.episodes:
        run_episode(episode, write_peers("limited.toml", 40) if options.megabits else direct_setting)
finally:
    for process in processes.values():
        process.kill()
