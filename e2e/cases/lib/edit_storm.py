"""Continuous interest edits for the cases."""

import itertools
import threading

from common import start_thread


def start_edit_storm(subscriber, steady_prefixes, parent, edits_per_second=50, camera_count=10):
    """Each edit adds one camera below `parent` and removes the oldest one. Return the event that stops the edits."""
    stop_event = threading.Event()

    def edit_interest():
        for index in itertools.count():
            if stop_event.wait(1 / edits_per_second):
                return
            cameras = (f"{parent}/cam-{100 + (index + offset) % 200}" for offset in range(camera_count))
            try:
                subscriber.set_interest(*steady_prefixes, *cameras)
            except BrokenPipeError:
                return

    start_thread(edit_interest)
    return stop_event
