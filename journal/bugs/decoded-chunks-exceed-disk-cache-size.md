# Decoded chunks made the cache directory exceed its size

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `decoded_chunks_exceed_disk_cache_size.py`.
- **Symptom.** With `--disk-cache-size 100MB`, the directories of three cold workers reached 130 to 150 MB.
- **Cause.** Chunks took three quarters of the log's free space, and the log then grew into the same space.
- **Fix.** The capacity covers both. When the log needs the space, the oldest idle chunks lose their files; if those in use still exceed it, the log loses its oldest file.
- **Cost.** A chunk that has lost its file is decoded again.
- **Test.** `ChunkSpoolTest`.
