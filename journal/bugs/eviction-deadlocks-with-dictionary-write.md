# An eviction could deadlock with the write of a dictionary

- **Found by.** A model that read the code. It was not seen on a node.
- **Cause.** A write holds its `DictionaryChain` while it reserves memory, which takes the eviction queue's lock. An eviction holds that lock, and took the chain's to find its last checkpoint. The write of a state does not itself pin its dictionaries.
- **Fix.** The last checkpoint is read without a lock.
- **Cost.** None.
- **Test.** `DictionaryChainTest`.
