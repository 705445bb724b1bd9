"""Runs the AWS CLI with its arguments, without a race in its CRT client.

The CLI stores the request of a transfer only after starting it. A transfer that ends in between fails with
"'NoneType' object has no attribute 'result'". Here the result waits until the request is stored.
"""

import sys
import threading

import awscli.clidriver
from s3transfer import crt


class Coordinator(crt.CRTTransferCoordinator):
    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        self.submitted = threading.Event()

    def set_s3_request(self, s3_request):
        super().set_s3_request(s3_request)
        self.submitted.set()

    def set_exception(self, exception, override=False):
        super().set_exception(exception, override)
        self.submitted.set()

    def result(self, timeout=None):
        self.submitted.wait()
        return super().result(timeout)


crt.CRTTransferCoordinator = Coordinator
sys.exit(awscli.clidriver.main())
