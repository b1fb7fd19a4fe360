# N534: a gateway's former receivers kept lost images from being missing

- **Found by** a model that reviewed the fix of N310 on real processes, and had not written it. That fix made it outlast a restart of both gateways.
- **How it showed:** Both gateways were started again with fewer receivers. Ten lost images were not missing, and their epoch not final, after 45 s. That would have lasted ten minutes.
- **Cause:** A receiver that no longer existed was taken to be silent, since its gateway's port was open.
- **Fix:** Each report names the lanes of its gateway. Any other receiver of that place holds nothing once it has been silent for 5 s.
- **Test:** `test_lost_images_are_soon_missing_after_a_gateway_starts_again_with_other_receivers` in `tests/adapters/test_dectris_held_images.py`. The original case ran again on real processes.
- **Cost:** One more field in a gateway's reports.
