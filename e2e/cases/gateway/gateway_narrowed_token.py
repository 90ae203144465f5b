"""A gateway's token is renewed with one of its two prefixes (S11, M11). A viewer has a track below the other.

The viewer must be told that its track has ended, and the gateway must keep serving the granted prefix.
`control`: the new token has both prefixes. `restore`: nobody views the cut prefix, and a third token grants it again.
"""
import subprocess
import time

from gateway_helpers import BINARY, Camera, Gateway, MoqClient, Relay, has_argument, poll_until, run_main, wait_until


def run_command(arguments):
    subprocess.run([BINARY, *arguments.split()], check=True, capture_output=True)


def run_case():
    for arguments in ("cert ca", "cert issue r1", "token keygen", "token issue --publish / --subscribe / --output venue.jwt",
                      "token issue --subscribe /a --subscribe /b --output edge.jwt"):
        run_command(arguments)
    relay = Relay("r1", flags="--tls-ca ca.pem --tls-cert r1.pem --tls-key r1.key --token-key token.pub".split()).wait_until_ready()
    venue = Gateway("venue", [relay], "--ca ca.pem --token-file venue.jwt".split())
    edge = Gateway("edge", [relay], "--ca ca.pem --token-file edge.jwt --prefix /a --prefix /b".split())
    for broadcast in ("a/cam", "b/cam"):
        Camera(MoqClient(venue, "publisher"), broadcast=broadcast)
    viewer = MoqClient(edge)
    request_ids = [viewer.request_track("video", name) for name in ["a/cam"] + ["b/cam"] * (not has_argument("restore"))]
    wait_until(lambda: all(map(viewer.get_payloads, request_ids)), "the first frames")
    run_command("token issue --subscribe /a --output edge.jwt" + " --subscribe /b" * has_argument("control"))
    time.sleep(5)
    if has_argument("restore"):
        run_command("token issue --subscribe /a --subscribe /b --output edge.jwt")
        time.sleep(3)
    second_viewer = MoqClient(edge)
    request_id = second_viewer.request_track("audio", "b/cam" if has_argument("restore") else "a/cam")
    has_frames = poll_until(lambda: len(second_viewer.get_payloads(request_id)) > 60, 10)
    viewer.print_notices()
    print(open("edge.log").read()[-600:])
    return has_frames, f"the second viewer has {len(second_viewer.get_payloads(request_id))} frames; gateway exit status {edge.process.poll()}"


run_main(run_case)
