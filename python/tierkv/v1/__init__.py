"""Messages that `.ci/python stubs` generates from api/tierkv/v1/tierkv.proto."""
