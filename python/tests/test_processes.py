"""Runs programs that fork, or that call after their main thread has ended."""

import os
import subprocess
import sys
import textwrap

PROLOGUE = """
import atexit, math, multiprocessing, sys, threading, tierkv

client = tierkv.Client(timeout=120)
client.put("process/key", "value")

def read_keys(_=None):
    try:
        with tierkv.Client(timeout=120) as new_client:
            return (new_client.get("process/key") + client.get("process/key")).decode()
    except tierkv.InvalidArgumentError as error:
        return "spawn" in str(error)

def read_in_workers():
    with multiprocessing.get_context("fork").Pool(3) as pool:
        print(*set(pool.map(read_keys, range(6))))
"""


def run_program(endpoints, source):
    command = [sys.executable, "-W", "ignore", "-c", PROLOGUE + textwrap.dedent(source)]
    result = subprocess.run(command, env={**os.environ, "TIERKV_ENDPOINTS": endpoints}, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    return result.stdout.split()


def test_forked_workers_and_their_parent_use_new_and_inherited_clients(endpoints):
    assert run_program(endpoints, "read_in_workers(); print(read_keys())") == ["valuevalue"] * 2


def test_busy_native_thread_does_not_disable_forks(endpoints):
    source = """
        import ctypes
        libc, lock, thread = ctypes.CDLL(None), ctypes.c_int(), ctypes.c_ulong()
        libc.pthread_spin_init(ctypes.byref(lock), 0)
        libc.pthread_spin_lock(ctypes.byref(lock))
        assert libc.pthread_create(ctypes.byref(thread), None, libc.pthread_spin_lock, ctypes.byref(lock)) == 0
        read_in_workers()
        libc.pthread_spin_unlock(ctypes.byref(lock))
        libc.pthread_join(thread, None)
    """
    assert run_program(endpoints, source) == ["valuevalue"]


def test_forks_work_again_once_another_library_has_closed_its_channel(endpoints):
    source = """
        import grpc, os, time
        from tierkv._fork import _list_threads_without_grpc
        channel = grpc.insecure_channel(os.environ["TIERKV_ENDPOINTS"].split(",")[0])
        channel.unary_unary("/tierkv.v1.KV/BatchGet")(b"", timeout=120)
        read_in_workers()
        channel.close()
        del channel
        while not _list_threads_without_grpc():
            time.sleep(0.05)
        read_in_workers()
    """
    assert run_program(endpoints, source) == ["True", "valuevalue"]


def test_worker_that_is_forked_during_a_call_gets_an_error(endpoints):
    source = """
        client.create_feed("process", prefix="process/")
        batches = client.read_feed("process", follow=True)
        next(batches)
        read_in_workers()
        next(batches)
        batches.close()
        client.delete_feed("process")
    """
    assert run_program(endpoints, source) == ["True"]


def test_calls_work_after_the_main_thread_and_at_exit(endpoints):
    source = """
        atexit.register(lambda: print(read_keys()))
        threading.Thread(target=lambda: (threading.main_thread().join(), print(read_keys()))).start()
    """
    assert run_program(endpoints, source) == ["valuevalue"] * 2


def test_scans_of_several_pages_work_after_the_main_thread_and_at_exit(endpoints):
    source = """
        for index in range(6):
            client.put(f"process/page/{index}", bytes(2**20))
        count_rows = lambda: print(len(list(client.scan("process/page/"))))
        atexit.register(count_rows)
        threading.Thread(target=lambda: (threading.main_thread().join(), count_rows())).start()
    """
    assert run_program(endpoints, source) == ["6"] * 2


def test_child_that_is_forked_during_a_scan_continues_it(endpoints):
    source = """
        import os
        for index in range(6):
            client.put(f"process/page/{index}", bytes(2**20))
        rows = client.scan("process/page/")
        next(rows)
        if child_id := os.fork():
            os.waitpid(child_id, 0)
        print(len(list(rows)), flush=True)
        os._exit(0)
    """
    assert run_program(endpoints, source) == ["5"] * 2


def test_infinite_timeout_works(endpoints):
    source = """
        for timeout in (math.inf, sys.maxsize):
            client.with_timeout(timeout).put("process/other", "1")
            print(*client.with_timeout(timeout).batch_get(["process/other"]))
    """
    assert run_program(endpoints, source) == ["b'1'"] * 2


def test_short_listing_of_threads_does_not_pass_for_a_stopped_grpc(endpoints):
    source = """
        import os
        list_directory, short_listings = os.listdir, [[str(os.getpid())]] * 3
        os.listdir = lambda path: short_listings.pop() if path == "/proc/self/task" and short_listings else list_directory(path)
        os.register_at_fork(after_in_parent=lambda: print(len(short_listings), flush=True))
        if os.fork() == 0:
            os._exit(0)
    """
    assert run_program(endpoints, source) == ["0"]
