"""An S3 store in memory on a loopback port. Keys are opaque strings, as in S3. Signatures are not checked."""

import email.utils
import hashlib
import os
import re
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

CHUNK_BYTES = 16 << 10
PAGE_KEY_COUNT = 1000


class ObjectStore(ThreadingHTTPServer):
    """Has one bucket. Inside the `with` statement, new processes get its endpoint and static credentials.

    `bytes_per_s` limits all request and response bodies together. `find_error(request)` may return
    (status, code) to fail a request.
    """

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.objects, self.uploads, self.lock = {}, {}, threading.Lock()
        self.bytes_per_s, self.link_idle_time, self.transferred_bytes = None, 0.0, 0
        self.find_error = lambda request: None

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{self.server_port}",
            AWS_ALLOW_HTTP="true",
            AWS_ACCESS_KEY_ID="TESTACCESSKEYID",
            AWS_SECRET_ACCESS_KEY="test-secret-access-key",
        )
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """A client that reaches its timeout closes the connection."""

    def put_object(self, key, content):
        self.objects[key] = (content, time.time())

    def wait_for_link(self, byte_count):
        with self.lock:
            self.transferred_bytes += byte_count
            if not self.bytes_per_s:
                return
            start_time = max(self.link_idle_time, time.monotonic())
            end_time = self.link_idle_time = start_time + byte_count / self.bytes_per_s
        time.sleep(max(0, end_time - time.monotonic()))


class RequestHandler(BaseHTTPRequestHandler):
    server: ObjectStore
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def read_body(self):
        chunks, remaining_bytes = [], int(self.headers.get("Content-Length", 0))
        while remaining_bytes:
            if not (chunk := self.rfile.read(min(CHUNK_BYTES, remaining_bytes))):
                raise ConnectionError(f"the body lacks {remaining_bytes=}")
            self.server.wait_for_link(len(chunk))
            chunks.append(chunk)
            remaining_bytes -= len(chunk)
        return b"".join(chunks)

    def send_content(self, status, content=b"", headers=None):
        content = content.encode() if isinstance(content, str) else content
        self.send_response(status)
        for name, value in (
            {"Content-Length": len(content), "ETag": '"0"'} | (headers or {})
        ).items():
            self.send_header(name, str(value))
        self.end_headers()
        for offset in range(0, 0 if self.command == "HEAD" else len(content), CHUNK_BYTES):
            chunk = content[offset : offset + CHUNK_BYTES]
            self.server.wait_for_link(len(chunk))
            self.wfile.write(chunk)

    def send_failure(self, status, code):
        self.send_content(status, f"<Error><Code>{code}</Code></Error>")

    def serve_request(self):
        url, store = urlsplit(self.path), self.server
        self.key = unquote(url.path[1:].partition("/")[2])
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        body = self.read_body()
        if error := store.find_error(self):
            return self.send_failure(*error)
        if "list-type" in self.query:
            return self.list_objects()
        if "delete" in self.query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for key in keys:
                store.objects.pop(unescape(key), None)
            entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
            return self.send_content(200, f"<DeleteResult>{entries}</DeleteResult>")
        if "uploads" in self.query or "uploadId" in self.query:
            return self.serve_multipart_upload(body)
        if self.command == "DELETE":
            store.objects.pop(self.key, None)
            return self.send_content(204)
        if self.command == "PUT":
            with store.lock:
                has_conflict = "If-None-Match" in self.headers and self.key in store.objects
                if not has_conflict:
                    store.put_object(self.key, body)
            return (
                self.send_failure(412, "PreconditionFailed")
                if has_conflict
                else self.send_content(200)
            )
        return self.get_object()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

    def get_object(self):
        if not (entry := self.server.objects.get(self.key)):
            return self.send_failure(404, "NoSuchKey")
        content, modification_time = entry
        headers = {"Last-Modified": email.utils.formatdate(modification_time, usegmt=True)}
        headers["ETag"] = f'"{hashlib.md5(str(modification_time).encode()).hexdigest()}"'
        if not (bounds := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))):
            return self.send_content(200, content, headers)
        start, last = int(bounds[1]), min(int(bounds[2] or len(content)), len(content) - 1)
        headers["Content-Range"] = f"bytes {start}-{last}/{len(content)}"
        return self.send_content(206, content[start : last + 1], headers)

    def serve_multipart_upload(self, body):
        uploads = self.server.uploads
        if "uploads" in self.query:
            uploads[upload_id := uuid.uuid4().hex] = {}
            element = "InitiateMultipartUploadResult"
            return self.send_content(
                200, f"<{element}><UploadId>{upload_id}</UploadId></{element}>"
            )
        if self.command == "PUT":
            uploads[self.query["uploadId"]][int(self.query["partNumber"])] = body
            return self.send_content(200)
        parts = uploads.pop(self.query["uploadId"])
        if self.command == "DELETE":
            return self.send_content(204)
        self.server.put_object(self.key, b"".join(parts[number] for number in sorted(parts)))
        element = "CompleteMultipartUploadResult"
        return self.send_content(200, f'<{element}><ETag>"0"</ETag></{element}>')

    def list_objects(self):
        prefix, entries = self.query.get("prefix", ""), {}
        for key, (content, modification_time) in sorted(self.server.objects.copy().items()):
            if not key.startswith(prefix):
                continue
            name, delimiter, _ = key[len(prefix) :].partition("/")
            if delimiter and self.query.get("delimiter"):
                name = f"{prefix}{name}/"
                entries[name] = f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            else:
                timestamp = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(modification_time))
                entries[key] = (
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(content)}</Size>"
                    f"<LastModified>{timestamp}</LastModified></Contents>"
                )
        names = [name for name in entries if name > self.query.get("continuation-token", "")]
        content = "".join(entries[name] for name in names[:PAGE_KEY_COUNT])
        if len(names) > PAGE_KEY_COUNT:
            content += f"<NextContinuationToken>{escape(names[PAGE_KEY_COUNT - 1])}</NextContinuationToken>"
        self.send_content(200, f"<ListBucketResult>{content}</ListBucketResult>")
