"""A tiny corpus, and an embedding of it that needs no model."""

TEXTS = [
    "reset password",
    "reset password email",
    "password policy",
    "export invoice",
    "invoice email",
]
METADATA = [
    {"topic": "billing" if "invoice" in text else "login", "rank": rank}
    for rank, text in enumerate(TEXTS)
]
VOCABULARY = sorted({word for text in TEXTS for word in text.split()})


def embed_text(text):
    return [float(word in text.split()) for word in VOCABULARY]
