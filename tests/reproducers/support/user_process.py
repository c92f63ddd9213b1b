"""A child process that makes calls as another user."""

import errno
import multiprocessing
import os
import traceback

USER_ID = 61001
OTHER_USER_ID = 61002


class UserProcess:
    """Runs functions in a process with the given ids. An OSError is returned as its errno name."""

    def __init__(self, user_id, group_ids=()):
        self.connection, child_connection = multiprocessing.Pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                self.connection.close()
                os.setgroups(list(group_ids))
                os.setgid(user_id)
                os.setuid(user_id)
                os.umask(0o022)
                self.serve_calls(child_connection)
            finally:
                os._exit(0)
        child_connection.close()

    @staticmethod
    def serve_calls(connection):
        while True:
            function, arguments, options = connection.recv()
            try:
                result = function(*arguments, **options)
            except OSError as error:
                result = errno.errorcode[error.errno]
            except Exception:
                result = RuntimeError(traceback.format_exc())
            connection.send("OK" if result is None else result)

    def start_call(self, function, *arguments, **options):
        self.connection.send((function, arguments, options))

    def get_result(self, timeout_seconds=60):
        if not self.connection.poll(timeout_seconds):
            raise RuntimeError(f"no result after timeout_seconds={timeout_seconds}")
        result = self.connection.recv()
        if isinstance(result, RuntimeError):
            raise result
        return result

    def run_call(self, function, *arguments, **options):
        self.start_call(function, *arguments, **options)
        return self.get_result()
