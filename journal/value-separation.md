# Values outside the pages

[docs/storage.md](../docs/storage.md#store-format) describes the design.
