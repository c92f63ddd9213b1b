"""Clusters, processes and result reporting for the reproducers."""
