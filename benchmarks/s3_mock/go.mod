module s3mock

go 1.24
