"""Migrates support search from all-MiniLM-L6-v2 to all-mpnet-base-v2 while passages change."""

import argparse
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
from support_index import Session, SupportIndex, create_temporary_collection

TENANTS = json.loads(Path(__file__).with_name("passages.json").read_text(encoding="utf-8"))
DELETE_PROBABILITY = 0.3
EDIT_INTERVAL_S = 0.01
PAGE_SIZE = 4
# The score of a text against its own vector.
MIN_IDENTICAL_SCORE = 0.9999


class Application:
    """Stands for the services that write and search passages."""

    def __init__(self, http: httpx.Client, collection: str) -> None:
        """Loads the passages with the old model."""
        self.http = http
        self.collection = collection
        self.written_generations = ["minilm"]
        self.write_lock = threading.Lock()
        self.texts = {tenant: dict(enumerate(data["passages"])) for tenant, data in TENANTS.items()}
        self.writers = self.open_indexes()
        for tenant, texts in self.texts.items():
            for passage_id, text in texts.items():
                self.writers[tenant].upsert_passage(passage_id, text, self.written_generations)

    def open_indexes(self) -> dict[str, SupportIndex]:
        """Returns an index with a new session for each tenant."""
        return {name: SupportIndex(Session(self.http, name), self.collection) for name in TENANTS}

    def deploy_writers(self, generations: list[str]) -> None:
        """Returns once every new or unfinished write carries `generations`."""
        with self.write_lock:
            self.written_generations = generations

    def edit_passages(self, stop: threading.Event) -> int:
        """Edits and deletes random passages until `stop` is set. Returns the number of changes."""
        generator = random.Random(0)  # noqa: S311 - a repeatable workload
        change_count = 0
        while not stop.wait(EDIT_INTERVAL_S):
            tenant = generator.choice(list(TENANTS))
            passage_id, original = generator.choice(list(enumerate(TENANTS[tenant]["passages"])))
            index, texts = self.writers[tenant], self.texts[tenant]
            is_answer = passage_id in TENANTS[tenant]["questions"].values()
            change_count += 1
            with self.write_lock:
                if generator.random() < DELETE_PROBABILITY and not is_answer:
                    index.delete_passage(passage_id)
                    texts.pop(passage_id, None)
                else:
                    texts[passage_id] = f"{original} (Revision {change_count})"
                    index.upsert_passage(passage_id, texts[passage_id], self.written_generations)
        return change_count

    def answer_questions(self, generation: str) -> None:
        """Prints the best passage for each question, and fails unless it is the expected one."""
        for tenant, index in self.open_indexes().items():
            for question, expected_id in TENANTS[tenant]["questions"].items():
                [hit] = index.search_passages(question, generation)
                print(
                    f"  {generation} {hit['score']:.2f} {question} -> {hit['payload']['text']:.45}"
                )
                if hit["id"] != expected_id:
                    raise RuntimeError(question, hit)

    def check_contents(self, generation: str) -> None:
        """Fails if a deleted passage is found, or if a vector belongs to an outdated text."""
        for tenant, texts in self.texts.items():
            for text in texts.values():
                hits = self.writers[tenant].search_passages(text, generation, limit=100)
                stored_texts = {hit["id"]: hit["payload"]["text"] for hit in hits}
                if stored_texts != texts or hits[0]["score"] < MIN_IDENTICAL_SCORE:
                    raise RuntimeError(tenant, text, hits)


def migrate_collection(application: Application) -> None:
    """Takes each step of docs/guides/re-embedding.md."""
    admin = Session(application.http)
    path = f"/raftvec/collections/{application.collection}/generations"
    print("1. Add the generation, and make the writers send both vectors")
    admin.send_request("PUT", f"{path}/mpnet", {"size": 768, "distance": "Cosine"})
    application.deploy_writers(["minilm", "mpnet"])

    print("2. Backfill one page, stop, and resume in new sessions")
    for index in application.open_indexes().values():
        index.backfill_page("mpnet", PAGE_SIZE)
    coverage = admin.send_request("GET", path)["result"]["generations"]["mpnet"]
    print(f"  {coverage['missing_count']} passages were left")
    for index in application.open_indexes().values():
        while index.backfill_page("mpnet", PAGE_SIZE):
            pass

    print("3. Activate it, and switch the queries")
    admin.send_request("POST", f"{path}/mpnet/activate")
    application.answer_questions("mpnet")

    print("4. Roll back: both generations are active, so the old one is still complete")
    application.answer_questions("minilm")

    print("5. Switch again, and drop the old generation")
    admin.send_request("POST", f"{path}/minilm/deactivate")
    application.deploy_writers(["mpnet"])
    admin.send_request("DELETE", f"{path}/minilm")
    application.answer_questions("mpnet")


def run_example(http: httpx.Client, collection: str) -> None:
    """Runs the migration beside the edits."""
    application = Application(http, collection)
    print("Search with the old model")
    application.answer_questions("minilm")
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        edits = executor.submit(application.edit_passages, stop)
        try:
            migrate_collection(application)
        finally:
            stop.set()
    change_count = edits.result()
    application.check_contents("mpnet")
    print(f"After {change_count} concurrent edits and deletes, every vector matches its text.")


def main() -> None:
    """Runs the example in a temporary collection."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:6333", help="HTTP address of any node")
    with (
        httpx.Client(base_url=parser.parse_args().url, timeout=60) as http,
        create_temporary_collection(http) as collection,
    ):
        run_example(http, collection)


if __name__ == "__main__":
    main()
