"""Requests to a fake cluster's first station."""

from harness.web.helpers import http


def get(cluster, path, **query):
    return http.get(f"{cluster.urls[0]}/api/{path}", params=query)


def post(cluster, path, **body):
    return http.post(f"{cluster.urls[0]}/api/{path}", json={"operator": "crew", **body})
