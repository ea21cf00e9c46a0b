apiVersion: v2
name: flowdedup
description: Stores one representative trace for each distinct flow and time bucket.
version: 0.1.0
