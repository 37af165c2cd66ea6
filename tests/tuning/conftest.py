from harness.site_fixtures import cache_folder, clean, load, site_with  # noqa: F401
