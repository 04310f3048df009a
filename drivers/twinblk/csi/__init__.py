"""The Container Storage Interface plugin. See docs/guide/kubernetes.md."""
