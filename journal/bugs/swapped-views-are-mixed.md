# A reload mixed the views of two versions

**Found by.** A model that tested the configuration independently. The finder's script is `swapped_views_are_mixed.py`.

**Symptom.** While the link `..data` of a Kubernetes-style volume was swapped, a query used one view of each version.

**Cause.** `LocalSource` followed the links again for each file, and nothing compared the versions after the read. A link that was swapped
away and back during a load also left the wrong content in force.

**Fix.** `LinkResolver` reads each link once for a listing. A read counts only if each file keeps its listed version and a second listing is
equal. A part's version includes its links, and is read again after each load. Views and tenant limits have a thread each, so a stalled read
of one does not delay the other.

**Cost.** A second listing for each load, and one more thread.

**Test.** `LocalSourceTest`, `FileReloaderTest.reloadsAfterLinkWasSwappedAwayAndBack`
